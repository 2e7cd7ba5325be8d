{{- if .Values.api.enabled }}
{{- $of := list . "api" }}
{{- $v := include "tombola.values" $of | fromYaml }}
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "tombola.metadata" $of | nindent 2 }}
spec:
  replicas: 1
  serviceName: {{ include "tombola.name" $of }}
  selector:
    matchLabels: {{- include "tombola.labels" $of | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tombola.labels" $of | nindent 8 }}
      annotations: {{ toJson $v.podAnnotations }}
    spec: {{- include "tombola.pod" $of | nindent 6 }}
      containers:
        - {{ include "tombola.container" $of | indent 10 | trim }}
          args: [api]
          # With these, `kubectl exec` can run any of staff's commands here.
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: TOMBOLA_DIR, value: /var/lib/tombola}
            - {name: TOMBOLA_NETWORK, value: /etc/tombola/network.json}
            - {name: TOMBOLA_KEY, value: /etc/tombola/admin.key}
            - {name: TOMBOLA_API_LISTEN, value: "[$(POD_IP)]:7310"}
            - {name: TOMBOLA_API_BEHIND, value: {{ join "," .Values.api.behind | required "set api.behind to the addresses of your ingress" | quote }}}
            {{- range $v.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - {name: http, containerPort: 7310}
          readinessProbe: {httpGet: {path: /readyz, port: http}, periodSeconds: 5, timeoutSeconds: 5}
          livenessProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          volumeMounts:
            - {name: admin, mountPath: /etc/tombola, readOnly: true}
            - {name: data, mountPath: /var/lib/tombola}
            {{- range $v.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: admin, secret: {secretName: {{ quote .Values.api.secret }}, defaultMode: 0440}}
        {{- range $v.volumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - {{ include "tombola.claim" $of | indent 6 | trim }}
---
apiVersion: v1
kind: Service
metadata: {{- include "tombola.metadata" $of | nindent 2 }}
spec:
  selector: {{- include "tombola.labels" $of | nindent 4 }}
  ports:
    - {name: http, port: 80, targetPort: http}
{{ include "tombola.ingress" $of }}
{{- end }}
