{{/* A role's tombola.yaml. What differs from pod to pod is in "tombola.addresses". */}}
{{- define "tombola.config" -}}
{{ $role := last . -}}
{{ $v := include "tombola.values" . | fromYaml -}}
{{ $own := dict "network" "/var/lib/tombola/network.json" "key" "/var/lib/tombola/node.key" -}}
{{ if ne $role "ingest" }}{{ $_ := set $own "dir" "/var/lib/tombola/data" }}{{ end -}}
{{ if hasKey $v "drainSeconds" }}{{ $_ := set $own "drain_time" (printf "%ds" (int $v.drainSeconds)) }}{{ end -}}
{{ if eq $role "gateway" -}}
{{ $own = merge $own (dict "cdn_url" (required "set gateway.publicURL to where viewers reach the gateways" $v.publicURL)) -}}
{{ $_ := set $own "rtmp" "" }}{{ $_ := set $own "srt" "" -}}
{{ else if eq $role "ingest" -}}
{{ $_ := set $own "host" (required "set ingest.host to the name at which encoders reach the ingest Service" $v.host) -}}
{{ else if eq $role "recorder" -}}
{{ $_ := required "set recorder.config.store to an S3 URL, or to a folder that every recorder mounts" $v.config.store -}}
{{ end -}}
log: {format: json}
{{ toYaml (dict (ternary "worker" $role (eq $role "referee")) (mergeOverwrite $own $v.config)) }}
{{- end }}

{{/* The variables that give a pod its addresses. */}}
{{- define "tombola.addresses" -}}
{{ $role := last . -}}
{{ $v := include "tombola.values" . | fromYaml -}}
TOMBOLA_OPS: "[$(POD_IP)]:9470"
{{- if eq $role "gateway" }}
TOMBOLA_GATEWAY_HTTP: "[$(POD_IP)]:8080"
TOMBOLA_GATEWAY_LINK: "[$(POD_IP)]:7200"
TOMBOLA_GATEWAY_URL: {{ quote $v.url }}
TOMBOLA_GATEWAY_ADVERTISE_LINK: {{ quote $v.advertiseLink }}
{{- else if eq $role "ingest" }}
TOMBOLA_INGEST_RTMP: "[$(POD_IP)]:1935"
TOMBOLA_INGEST_SRT: "[$(POD_IP)]:8890"
{{- if $v.config.tls_cert }}
TOMBOLA_INGEST_RTMPS: "[$(POD_IP)]:1936"
{{- end }}
{{- else if eq $role "recorder" }}
TOMBOLA_RECORDER_LINK: "[$(POD_IP)]:7400"
TOMBOLA_RECORDER_ADVERTISE_LINK: {{ quote $v.advertiseLink }}
{{- end }}
{{- end }}
