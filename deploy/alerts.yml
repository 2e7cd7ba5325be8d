# Example Prometheus rules. They expect the jobs tombola-ledger, tombola-gateway, tombola-ingest, tombola-referee and tombola-recorder.
# The nodes of other cells are in the job tombola-cell, with the label `cell`.
groups:
  - name: tombola-viewers
    rules:
      # Fewer gaps raise only the next alert. The floor of five keeps one gap from paging in a small network.
      - alert: TombolaGaps
        expr: sum(increase(tombola_gateway_segments_total{outcome="gap"}[5m])) > clamp_min(0.001 * sum(increase(tombola_gateway_segments_total[5m])), 5)
        labels: {severity: page}
        annotations: {summary: "Over 0.1% of segments became gaps. Look at workers, referees and the ledger."}
      # It does not page, since any broadcaster whose uplink fails can leave a gap.
      - alert: TombolaPlaylistGaps
        expr: min(tombola_playlist_gap_age_seconds) < 300
        labels: {severity: ticket}
        annotations: {summary: "A playlist has a new gap, as after an outage of a gateway or the ledger. `tombola status` says whose fault it is."}
      - alert: TombolaRenditionsDropped
        expr: sum(rate(tombola_gateway_segments_total{outcome="partial"}[5m])) > 0.001 * sum(rate(tombola_gateway_segments_total[5m]))
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Over 0.1% of segments lack a rendition. The fleet is short of CPU."}
      - alert: TombolaNearCapacity
        expr: max_over_time(tombola_admission_demand[2m]) > 0.8 * min_over_time(tombola_admission_capacity[2m])
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has used 80% of its {{ $labels.resource }}. Add workers for fleet, and gateways for the rest."}
      - alert: TombolaBroadcastsRefused
        expr: sum by (resource) (rate(tombola_admission_refusals_total[5m])) > 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Broadcasts are being refused for want of {{ $labels.resource }}."}
      - alert: TombolaSlowTail
        expr: histogram_quantile(0.999, sum by (le) (rate(tombola_gateway_wait_seconds_bucket[5m]))) > 3
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The 99.9th percentile of the wait is over 3 s. Renditions are dropped from 4 s."}
      - alert: TombolaGatewayAvoided
        expr: avg_over_time(tombola_gateway_avoided[15m]) > 0.5
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps sending its channels away, because it is much slower than other gateways. `tombola status` has the cause."}
      - alert: TombolaSingleCopy
        expr: tombola_store_single_copy_segments > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} holds listed segments that no other gateway has."}

  - name: tombola-nodes
    rules:
      - alert: TombolaNodeDown
        expr: up{job=~"tombola-.*"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: TombolaIngestCutOff
        expr: tombola_ingest_gateway_silence_seconds > 10
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} reaches no gateway that can serve, so its encoders' channels are off air."}
      - alert: TombolaIngestNearlyFull
        expr: max_over_time(tombola_ingest_budget_used_bytes[2m]) > 0.3 * tombola_ingest_budget_bytes
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} lacks the memory to hold all of its segments through an outage. Raise ingest.memory_mb, or add an ingest process."}
      - alert: TombolaGroupWithoutLeader
        expr: max by (cell, group) (tombola_replica_leading) == 0 or absent(tombola_replica_leading and on (cell) vector(1)) # Only the money group's nodes have no cell.
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Ledger group {{ $labels.group }} has no leader{{ with $labels.cell }} in cell {{ . }}{{ end }}."}
      - alert: TombolaCellWithoutQuorum
        expr: 2 * sum by (cell) (up{job="tombola-cell"}) <= count by (cell) (up{job="tombola-cell"})
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Most nodes of cell {{ $labels.cell }} are down, so its channels are off air. Start them, or run `tombola cell empty` if their disks are lost."}
      - alert: TombolaMoneyGroupSilent
        expr: tombola_gateway_money_silence_seconds > 10
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has had no answer from the ledger's money group for {{ $value }} s, and refuses segments from 330 s. Do not restart it. `tombola status` says how long each account's standby money lasts."}
      - alert: TombolaStandbyNotHandedOver
        expr: min_over_time(tombola_ledger_standby_queued_bytes[10m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The cell on {{ $labels.instance }} holds tickets that the money group has not taken, so their workers are not paid yet."}
      - alert: TombolaDrawsStopped
        expr: max(changes(tombola_ledger_round[2m])) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No round was drawn for two minutes."}
      - alert: TombolaLedgerStillRecovering
        expr: tombola_replica_recovering == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has not caught up. It waits for peers that are down."}
      - alert: TombolaLedgerNodeNotServing
        expr: min by (instance) (tombola_replica_serving) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} runs but does not serve. Its disk may have hung, or it reaches no leader. `tombola status` says which."}
      - alert: TombolaLedgerDiskSlow
        expr: histogram_quantile(0.99, rate(tombola_replica_sync_seconds_bucket[5m])) > 0.064
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Syncs on {{ $labels.instance }} are slow. Each segment waits for two."}
      - alert: TombolaLedgerDiskLow
        expr: tombola_ledger_disk_free_bytes < 0.2 * tombola_ledger_disk_total_bytes and tombola_ledger_disk_free_bytes < 10 * 2^30
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is nearly full. A node that cannot write stops."}
      - alert: TombolaLedgerDiskFilling
        expr: predict_linear(tombola_ledger_disk_free_bytes[1h], 86400) < 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "At this rate, the disk of {{ $labels.instance }} is full within a day."}
      - alert: TombolaArchivesShareTheLedgersDisks
        expr: min(tombola_ledger_archive_shares_disk and tombola_ledger_round > 0) == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "No ledger node keeps its archive on a second disk. Set `ledger.archive`."}
      - alert: TombolaBackupOld
        expr: tombola_ledger_backup_age_seconds > 2 * 3600
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has made no backup for two hours. Its log says why."}
      - alert: TombolaWebhookFailing
        expr: tombola_webhook_failing == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The event webhook does not take what {{ $labels.instance }} sends."}
      - alert: TombolaGatewayWithoutWorkers
        expr: tombola_gateway_workers == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No worker is connected to {{ $labels.instance }}."}
      - alert: TombolaGatewayWithoutReferee
        expr: tombola_gateway_referees == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No referee is connected to {{ $labels.instance }}, so disputed outputs cannot be listed."}
      - alert: TombolaDisputesWait
        expr: max(tombola_gateway_open_disputes) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Disputes have waited 10 minutes for a ruling. A referee's log says why, unless none runs their engine."}

  - name: tombola-recording
    rules:
      - alert: TombolaRecorderBehind
        expr: tombola_recorder_behind_seconds > 60
        labels: {severity: page}
        annotations: {summary: "The store is slow or down, so segments wait on {{ $labels.instance }}'s disk. `tombola status` has the cause."}
      - alert: TombolaRecorderDiskFails
        expr: tombola_recorder_disk_failing > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot keep what the store has not taken. Free or mend its disk."}
      - alert: TombolaDeletedVideoKept
        expr: tombola_recorder_erasure_failing > 0
        labels: {severity: ticket}
        annotations: {summary: "The store refuses to erase deleted video. `tombola status` has the cause."}
      - alert: TombolaRecordingLostSegments
        expr: sum(increase(tombola_recorder_lost_segments_total[15m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "Recordings have gaps that the live playlists did not. The recorders' logs name them."}
      - alert: TombolaSourcesNotKept
        expr: sum(increase(tombola_ingest_kept_sources_total{outcome="lost"}[15m])) > 0 or sum(increase(tombola_recorder_kept_sources_total{outcome="dropped"}[15m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "The sources of some gaps of recorded channels were not kept. Check the recorders, and their room for kept sources."}

  - name: tombola-money
    rules:
      - alert: TombolaConviction
        expr: sum(increase(tombola_referee_convictions_total[15m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "A worker was convicted. `tombola status` shows the evidence."}
      - alert: TombolaAccountOutOfFunds
        expr: sum(increase(tombola_ingest_refusals_total{cause="no-funds"}[5m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "A broadcaster was refused for lack of funds. `tombola status` lists it first."}
      - alert: TombolaFundEmpty
        expr: max(tombola_ledger_fund_owed - tombola_ledger_fund_unapproved) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The network's fund is empty, and owes refunds. Fill it with `tombola fund add`."}
      - alert: TombolaRefundsAwaitApproval
        expr: max(tombola_ledger_fund_unapproved) > 0 or max(tombola_ledger_arrears) > 0
        for: 24h
        labels: {severity: ticket}
        annotations: {summary: "Refunds, or workers' arrears, have waited a day for approval. `tombola fund show` lists the accounts."}
      - alert: TombolaTooMuchRerun
        expr: sum(rate(tombola_gateway_runs_total[10m])) > 1.3 * sum(rate(tombola_gateway_runs_total{purpose="first"}[10m]))
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Checks, hedges and retries add over 30% to the work."}
