apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name | quote }}
---
# A pod that is stopped asks whether it is being scaled away, and deletes its claims once it is drained.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ .Release.Name | quote }}
rules:
  - apiGroups: [apps]
    resources: [statefulsets]
    resourceNames: [{{ .Release.Name | quote }}]
    verbs: [get]
  - apiGroups: [""]
    resources: [persistentvolumeclaims]
    # The pods that leave are those beyond `replicas`, and a role takes no pattern.
    resourceNames:
      {{- range $volume := include "kvpact.volumes" . | splitList " " }}
      {{- range until 1024 }}
      - {{ printf "%s-%s-%d" $volume $.Release.Name . | quote }}
      {{- end }}
      {{- end }}
    verbs: [delete]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ .Release.Name | quote }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name | quote }}}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name | quote }}, namespace: {{ .Release.Namespace | quote }}}
{{- if .Values.rackLabel }}
{{- $name := printf "kvpact:%s:%s" .Release.Namespace .Release.Name | quote }}
---
# A pod that starts reads its machine's labels.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ $name }}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name | quote }}, namespace: {{ .Release.Namespace | quote }}}
{{- end }}
