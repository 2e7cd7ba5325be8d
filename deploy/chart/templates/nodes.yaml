{{- range $role := list "gateway" "ingest" "referee" "worker" "recorder" }}
{{- $of := list $ $role }}
{{- $v := include "tombola.values" $of | fromYaml }}
{{- if $v.replicas }}
---
apiVersion: v1
kind: ConfigMap
metadata: {{- include "tombola.metadata" $of | nindent 2 }}
data:
  tombola.yaml: | {{- include "tombola.config" $of | nindent 4 }}
---
# A StatefulSet gives its pods the same few names again and again, and each its old claim.
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "tombola.metadata" $of | nindent 2 }}
spec:
  {{- if not (and $v.autoscaling.enabled $v.autoscaling.metrics) }}
  replicas: {{ $v.replicas }}
  {{- end }}
  serviceName: {{ include "tombola.name" $of }}
  # Pods start and drain side by side. A new version still replaces one at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "tombola.labels" $of | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tombola.labels" $of | nindent 8 }}
      annotations: {{ toJson (merge (dict "checksum/config" (include "tombola.config" $of | sha256sum)) $v.podAnnotations) }}
    spec: {{- include "tombola.pod" $of | nindent 6 }}
      # After its drain, a node needs up to a minute to hand on what it holds, and to leave.
      terminationGracePeriodSeconds: {{ add (int $v.drainSeconds) 90 }}
      topologySpreadConstraints:
        {{- range $key := list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ $key }}
          maxSkew: 1
          # While a zone is lost, its pods must be able to start in the others.
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "tombola.labels" $of | nindent 14 }}
        {{- end }}
      containers:
        - {{ include "tombola.container" $of | indent 10 | trim }}
          args: [{{ $role }}, --config, /etc/tombola/tombola.yaml]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: TOMBOLA_ENROL_NAME, value: $(POD_NAME)}
            - name: TOMBOLA_ENROL_TOKEN
              valueFrom:
                secretKeyRef: {name: {{ quote $.Values.enrolmentSecret }}, key: {{ ternary "workers" "nodes" (eq $role "worker") }}}
            {{- range $place := list "region" "zone" }}
            - name: TOMBOLA_{{ upper $place }}
              {{- if get $.Values $place }}
              value: {{ get $.Values $place | quote }}
              {{- else }}
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/{{ $place }}']"}}
              {{- end }}
            {{- end }}
            {{- range $name, $value := include "tombola.addresses" $of | fromYaml }}
            - {name: {{ $name }}, value: {{ quote $value }}}
            {{- end }}
            {{- range $v.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - {name: ops, containerPort: 9470}
            {{- if eq $role "gateway" }}
            - {name: http, containerPort: 8080}
            - {name: link, containerPort: 7200}
            {{- else if eq $role "ingest" }}
            - {name: rtmp, containerPort: 1935}
            - {name: rtmps, containerPort: 1936}
            - {name: srt, containerPort: 8890, protocol: UDP}
            {{- else if eq $role "recorder" }}
            - {name: link, containerPort: 7400}
            {{- end }}
          # The port opens once the node has enrolled, which waits for the ledger.
          startupProbe: {httpGet: {path: /healthz, port: ops}, periodSeconds: 1, failureThreshold: 600}
          readinessProbe: {httpGet: {path: /readyz, port: ops}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 2}
          # A node that is not ready is never restarted for that, since the cause is usually another node.
          livenessProbe: {httpGet: {path: /healthz, port: ops}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          {{- if eq $role "ingest" }}
          # Its ports close when it is stopped, so balancers must have dropped it by then.
          lifecycle: {preStop: {sleep: {seconds: 10}}}
          {{- end }}
          volumeMounts:
            - {name: config, mountPath: /etc/tombola, readOnly: true}
            - {name: data, mountPath: /var/lib/tombola}
            - {name: tmp, mountPath: /tmp}
            {{- range $v.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: config, configMap: {name: {{ include "tombola.name" $of }}}}
        - {name: tmp, emptyDir: {}}
        {{- if not $v.persistence.enabled }}
        - {name: data, emptyDir: {}}
        {{- end }}
        {{- range $v.volumes }}
        - {{ toJson . }}
        {{- end }}
  {{- if $v.persistence.enabled }}
  volumeClaimTemplates:
    - {{ include "tombola.claim" $of | indent 6 | trim }}
  {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "tombola.metadata" $of | nindent 2 }}
spec:
  maxUnavailable: {{ $v.maxUnavailable }}
  selector:
    matchLabels: {{- include "tombola.labels" $of | nindent 6 }}
{{- if and $v.autoscaling.enabled $v.autoscaling.metrics }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {{- include "tombola.metadata" $of | nindent 2 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ include "tombola.name" $of }}}
  minReplicas: {{ $v.replicas }}
  maxReplicas: {{ $v.autoscaling.maxReplicas }}
  metrics: {{ toJson $v.autoscaling.metrics }}
  behavior:
    scaleDown:
      stabilizationWindowSeconds: 900
      policies: [{type: Pods, value: 1, periodSeconds: 120}]
{{- end }}
{{- end }}
{{- end }}
