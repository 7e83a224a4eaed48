# For the StatefulSet, and for Prometheus. Engines find the nodes in etcd.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "kvpact.labels" . | nindent 4 }}
spec:
  clusterIP: None
  selector: {{- include "kvpact.labels" . | nindent 4 }}
  ports:
    - {name: store, port: 7400}
    - {name: metrics, port: 9400}
