{{- if .Values.gateway.replicas }}
{{- $of := list . "gateway" }}
---
apiVersion: v1
kind: Service
metadata: {{- include "tombola.metadata" $of | nindent 2 }}
  annotations: {{ toJson .Values.gateway.service.annotations }}
spec:
  type: {{ .Values.gateway.service.type }}
  selector: {{- include "tombola.labels" $of | nindent 4 }}
  ports:
    - {name: http, port: 80, targetPort: http}
{{ include "tombola.ingress" $of }}
{{- end }}
{{- if .Values.ingest.replicas }}
{{- $of := list . "ingest" }}
---
apiVersion: v1
kind: Service
metadata: {{- include "tombola.metadata" $of | nindent 2 }}
  annotations: {{ toJson .Values.ingest.service.annotations }}
spec:
  type: {{ .Values.ingest.service.type }}
  {{- if ne .Values.ingest.service.type "ClusterIP" }}
  # It keeps each encoder's own address.
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- include "tombola.labels" $of | nindent 4 }}
  ports:
    - {name: rtmp, port: 1935, targetPort: rtmp}
    {{- if .Values.ingest.config.tls_cert }}
    - {name: rtmps, port: 1936, targetPort: rtmps}
    {{- end }}
    - {name: srt, port: 8890, targetPort: srt, protocol: UDP}
{{- end }}
