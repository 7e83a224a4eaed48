{{- define "kvpact.labels" -}}
app.kubernetes.io/name: kvpact
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "kvpact.container" -}}
image: {{ required "set image to one built from deploy/Dockerfile" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "kvpact.api" -}}
--api "$KUBERNETES_SERVICE_HOST:$KUBERNETES_SERVICE_PORT" --account /srv/account
{{- end }}

{{- define "kvpact.claim" -}}
accessModes: [ReadWriteOnce]
{{- with .storageClass }}
storageClassName: {{ . | quote }}
{{- end }}
resources:
  requests: {storage: {{ .size | quote }}}
{{- end }}

{{- /* The names of a pod's volumes that have claims. */}}
{{- define "kvpact.volumes" -}}
{{- $names := ternary (list "memory") (list) (not (empty .Values.memory.storageClass)) -}}
{{- range until (int .Values.disks.count) }}{{ $names = append $names (printf "disk-%d" .) }}{{ end -}}
{{ join " " $names }}
{{- end }}
