{{- if eq (empty .Values.secret.existing) (empty .Values.secret.value) }}
{{- fail "set either secret.existing or secret.value" }}
{{- end }}
{{- with .Values.secret.value }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ $.Release.Name | quote }}
  labels: {{- include "kvpact.labels" $ | nindent 4 }}
data:
  KVPACT_SECRET: {{ b64enc . | quote }}
{{- end }}
