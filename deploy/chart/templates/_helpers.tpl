{{/* Each takes a list of the chart's root and a role. */}}

{{- define "tombola.name" -}}
{{ (first .).Release.Name | replace "." "-" | trunc 40 | trimSuffix "-" }}-{{ last . }}
{{- end }}

{{- define "tombola.labels" -}}
app.kubernetes.io/name: tombola
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "tombola.metadata" -}}
name: {{ include "tombola.name" . }}
labels: {{- include "tombola.labels" . | nindent 2 }}
{{- end }}

{{/* The role's values, over the common ones. Lists are joined, and the role's item replaces a common one of its name or path. */}}
{{- define "tombola.values" -}}
{{- $common := (first .).Values.common }}
{{- $own := get (first .).Values (last .) }}
{{- $all := mergeOverwrite (deepCopy $common) (deepCopy $own) }}
{{- range $list, $key := dict "env" "name" "volumes" "name" "volumeMounts" "mountPath" }}
{{- $replaced := list }}
{{- range get $own $list | default list }}{{ $replaced = append $replaced (get . $key) }}{{ end }}
{{- $items := list }}
{{- range get $common $list }}{{ if not (has (get . $key) $replaced) }}{{ $items = append $items . }}{{ end }}{{ end }}
{{- $_ := set $all $list (concat $items (get $own $list | default list)) }}
{{- end }}
{{- toYaml $all }}
{{- end }}

{{/* YAML reads a tag of digits as a number. Takes the tag. */}}
{{- define "tombola.tag" -}}
{{- if not (kindIs "float64" .) }}{{ required "set image.tag" . }}
{{- else if and (eq . (floor .)) (lt . 1e15) }}{{ int64 . }}
{{- else }}{{ fail "put image.tag in quotes, or it is read as a number" }}
{{- end }}
{{- end }}

{{/* What the pods of every role have. */}}
{{- define "tombola.pod" -}}
{{ $v := include "tombola.values" . | fromYaml -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson (first .).Values.image.pullSecrets }}
nodeSelector: {{ toJson $v.nodeSelector }}
tolerations: {{ toJson $v.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "tombola.container" -}}
{{ $image := (first .).Values.image -}}
name: {{ last . }}
image: "{{ required "set image.repository to where you have pushed the image" $image.repository }}:{{ include "tombola.tag" $image.tag }}"
resources: {{ toJson (include "tombola.values" . | fromYaml).resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "tombola.claim" -}}
{{ $persistence := (include "tombola.values" . | fromYaml).persistence -}}
metadata: {name: data}
spec:
  accessModes: [ReadWriteOnce]
  {{- with $persistence.storageClass }}
  storageClassName: {{ quote . }}
  {{- end }}
  resources:
    requests: {storage: {{ quote $persistence.size }}}
{{- end }}

{{- define "tombola.ingress" -}}
{{ $ingress := (include "tombola.values" . | fromYaml).ingress -}}
{{ if $ingress.host -}}
---
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata: {{- include "tombola.metadata" . | nindent 2 }}
  annotations: {{ toJson $ingress.annotations }}
spec:
  {{- with $ingress.className }}
  ingressClassName: {{ quote . }}
  {{- end }}
  tls:
    - hosts: [{{ quote $ingress.host }}]
      {{- with $ingress.tlsSecret }}
      secretName: {{ quote . }}
      {{- end }}
  rules:
    - host: {{ quote $ingress.host }}
      http:
        paths:
          - path: /
            pathType: Prefix
            backend:
              service:
                name: {{ include "tombola.name" . }}
                port: {name: http}
{{- end }}
{{- end }}
