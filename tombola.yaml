# Every setting of a Tombola node, at its default. A file needs only the keys that it changes.
#
# A node reads the section of its role, and all that comes before ledger. Paths are relative to this file.
# The variable TOMBOLA_<SECTION>_<KEY>, such as TOMBOLA_GATEWAY_MEMORY_MB, overrides a key.

# The private port: /metrics, /healthz and /readyz for whoever can reach it, and
# /debug/pprof for this machine alone. "" turns it off.
ops: 127.0.0.1:9470

# Where this machine is, such as eu-west-1 and eu-west-1a. Second copies of video go to another zone.
# See docs/tasks/lay-out-zones.md.
region: ""
zone: ""

# For a node that makes its own key, and joins by itself. See docs/tasks/add-and-remove-nodes.md.
enrol:
  # From `tombola enrolment create`. It is used only while the node has no key, or a worker no bond. "" means none.
  token: ""
  # The node's name. "" means the first part of the machine's.
  name: ""

# Whether a gateway, an ingest process or a worker that is stopped leaves the network, so that it does not show as down.
# It is true if enrol.token is set, and otherwise false, since staff want to hear of a fixed machine that is down.
# leave_on_stop: false

log:
  # debug, info, warn or error.
  level: info
  # text or json.
  format: text

ledger:
  # The network file.
  network: network.json
  # This node's key, from `tombola network issue ledger NAME`. A cell's key makes it a node of that cell.
  key: ledger.key
  # The network's secret key, which signs books and certificates. A cell's node does not read it.
  network_key: network.key
  # This node's disk. On an empty folder, the node copies everything from the others.
  dir: ledger-data
  # The folder from which a lost ledger is restored. Put it on another disk. Empty means "archive" in dir.
  archive: ""
  # How many hourly backups it keeps, with the log after them.
  archive_backups: 24
  # Set this for a trial, or if a tool copies the archive away. It ends the alert for an archive on the disk of dir.
  archive_may_share_disk: false
  # Where an earlier release kept its change log. If archive is empty, the archive is beside that file.
  change_log: ""
  # The one port for the API, for gateways and for the other ledger nodes.
  listen: 127.0.0.1:7400
  # A playlist group that writes this many KiB of log a second moves to a leader of its own.
  # With -1 it is 4096, divided by the playlist groups, or less once the leader is short of CPU. The lowest of any node counts.
  spread_kb_s: -1

gateway:
  network: network.json
  # This gateway's key, from `tombola network issue gateway NAME`.
  key: gateway.key
  # The cell whose channels it carries. It passes requests for other channels on to their cells' gateways.
  cell: 0
  # Keeps disputes, and debts to workers, until the ledger has them. "" means gateway-data for gateway.key, beside it or in systemd's StateDirectory.
  dir: ""
  # For viewers, publishers and HTTP uploads, over HTTP/1.1 or HTTP/2.
  http: 127.0.0.1:8080
  # The same over TLS. "" turns it off.
  https: ""
  # Its certificate chain and private key, in PEM. A renewal needs no restart.
  tls_cert: ""
  tls_key: ""
  # For encoders. SRT is UDP. "" turns either off.
  rtmp: 127.0.0.1:1935
  srt: 127.0.0.1:8890
  # RTMP over TLS, with tls_cert and tls_key. "" turns it off.
  rtmps: ""
  # For workers and other gateways.
  link: 127.0.0.1:7200
  # The host:port at which others reach link. "" means link itself.
  advertise_link: ""
  # The base URL at which others reach this gateway. "" means that of https, by a name in the certificate, or else that of http.
  url: ""
  # A public name that leads encoders to any gateway. Channels' URLs have it. "" means a gateway's own.
  ingest_host: ""
  # The ports in those URLs, if a NAT or a container publishes rtmp, rtmps or srt under another number. 0 means the same number.
  # ingest_host may also end in :PORT, which is that of the first of the three that is turned on.
  public_rtmp_port: 0
  public_rtmps_port: 0
  public_srt_port: 0
  # The base URL of a cache in front of the gateways. Channels' URLs have it, and the player then names no gateway.
  cdn_url: ""
  # Bounds the process, and so its channels and connections. 0 means half of the memory of the machine, or of its cgroup.
  memory_mb: 0
  # How long a segment may stay listed. This keeps six of 2 s. While the encoder is away, the last three stay a minute longer.
  window: 13.5s
  # A URL that must approve each broadcast, after its stream key has. "" means none.
  auth_webhook: ""
  # A URL that is told of broadcasts, gaps, low funds and convictions. "" means none.
  event_webhook: ""
  # Signs the requests to both: 24 to 64 random bytes, in base64. Either URL needs it.
  webhook_secret: ""
  # Loopback, private or link-local networks to which any tenant may restream all the same, such as [10.1.0.0/16].
  restream_networks: []
  # Addresses or ranges of balancers that begin each connection to http, https, rtmp and rtmps with a PROXY header.
  proxy_protocol_from: []
  # Those of HTTP proxies whose X-Forwarded-For is believed. See docs/tasks/use-a-load-balancer.md.
  forwarded_for_from: []
  # How long it goes on serving after it is told to stop, while it fails /readyz and takes no new encoder.
  drain_time: 0s

ingest:
  network: network.json
  # This process's key, from `tombola network issue ingest NAME`.
  key: ingest.key
  # For encoders. SRT is UDP. "" turns one off.
  rtmp: 127.0.0.1:1935
  srt: 127.0.0.1:8890
  rtmps: ""
  # For browsers and other WebRTC senders, on both TCP and UDP, such as 0.0.0.0:8889. With tls_cert it takes HTTPS. It needs `upgrade finalize`.
  whip: ""
  # The scheme and host at which they reach it, if a proxy or a NAT is in front. "" means host, with the port of whip.
  whip_url: ""
  # The IP addresses, each with a port if that differs, at which their UDP reaches this very process. [] means those of host.
  whip_media: []
  # The certificate chain and private key of rtmps and whip, in PEM. A renewal needs no restart.
  tls_cert: ""
  tls_key: ""
  # The name at which encoders reach those ports. Channels' URLs have it. "" means the host that they listen on.
  host: ""
  # The ports in those URLs, if a NAT or a container publishes rtmp, rtmps or srt under another number. 0 means the same number.
  # host may also end in :PORT, which is that of the first of the three that is turned on.
  public_rtmp_port: 0
  public_rtmps_port: 0
  public_srt_port: 0
  # Bounds the process, and so its encoders. One of 6 Mbit/s takes about 8 MB, and more during an outage.
  # 0 means an eighth of the memory of the machine, or of its cgroup.
  memory_mb: 0
  # How long it keeps its encoders after a new process has taken over its ports.
  drain_limit: 12h
  # How long it keeps them after it is told to stop. It takes no new one meanwhile, so a restart in place wants 0s.
  drain_time: 0s
  # Addresses or ranges of balancers that begin each connection to rtmp and rtmps with a PROXY header.
  proxy_protocol_from: []

recorder:
  network: network.json
  # This recorder's key, from `tombola network issue recorder NAME`.
  key: recorder.key
  # The cell whose channels it records.
  cell: 0
  # Where segments wait while the store is slow or down.
  dir: recorder-data
  # The same for all recorders: a folder that exists, or s3://BUCKET/PREFIX?region=NAME&endpoint=URL. Only BUCKET is needed.
  store: recordings
  # The key of an S3 store. No other source of credentials is tried.
  access_key: ""
  secret_key: ""
  # For gateways and the API, which read recordings here.
  link: 127.0.0.1:7400
  # The host:port at which others reach link. "" means link itself.
  advertise_link: ""
  # Bounds the process. 0 means a quarter of the memory of the machine, or of its cgroup.
  memory_mb: 0
  # Bounds the sources of gaps that wait in dir while the ledger is out. 0 means a quarter of that disk.
  kept_sources_mb: 0

# Referees read this section too.
worker:
  network: network.json
  # From `tombola worker join`, or for a referee from `tombola network issue referee NAME`.
  key: worker.key
  # The cell that a referee serves. The ledger chooses a worker's.
  cell: 0
  # The folder for its tickets. No two workers may share one. A referee keeps its verdicts there.
  dir: worker-data
  # How many cores it may keep busy. 0 means all that it has.
  slots: 0
  # How long a stop waits for the jobs in hand.
  drain_timeout: 10s
  # Run ffmpeg though the kernel has no Landlock. A hostile source could then read the key.
  unconfined: false
