{{- if and .Values.replica.enabled (not .Values.voter.setup) }}
{{- $component := list . "replica" }}
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "tidemark.metadata" $component | nindent 2 }}
spec:
  minReadySeconds: {{ int .Values.replica.minReadySeconds }}
  progressDeadlineSeconds: {{ add .Values.replica.minReadySeconds 600 }}
  strategy: {rollingUpdate: {maxUnavailable: 0}}
  selector:
    matchLabels: {{- include "tidemark.labels" $component | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "tidemark.labels" $component | nindent 8 }}
        tidemark/member-of: {{ quote .Values.cluster }}
    spec:
      {{- include "tidemark.podSettings" $component | nindent 6 }}
      {{- include "tidemark.spreadPods" $component | nindent 6 }}
      containers:
        - name: replica
          {{- include "tidemark.containerSettings" $component | nindent 10 }}
          args:
            - replica
            - {{ print "--cluster=" .Values.cluster | quote }}
            - --region={{ .Values.region }}
            - {{ print "--join=" (include "tidemark.voterEndpoints" .) | quote }}
            - --name=$(POD_NAME).$(POD_UID)
            - --advertise=[$(POD_IP)]:7460
            - --listen=:7460
            - --http-listen=:7461
            - --data-dir=/var/lib/tidemark/replica
            - --max-connection-age=5m # Clients spread over new pods.
            {{- include "tidemark.commonArgs" . | nindent 12 }}
            {{- range .Values.replica.extraArgs }}
            - {{ quote . }}
            {{- end }}
          {{- include "tidemark.nodePorts" . | nindent 10 }}
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 1
          lifecycle:
            preStop: {sleep: {seconds: 5}} # The Service stops sending connections first.
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {{ include "tidemark.tlsMount" . }}
      volumes:
        - {name: data, emptyDir: {}}
        - {{ include "tidemark.tlsVolume" $component }}
---
{{ include "tidemark.disruptionBudget" $component }}
  unhealthyPodEvictionPolicy: AlwaysAllow
---
apiVersion: v1
kind: Service
metadata:
  {{- include "tidemark.metadata" $component | nindent 2 }}
  annotations: {{ toJson .Values.replica.service.annotations }}
spec:
  type: {{ .Values.replica.service.type }}
  selector: {{- include "tidemark.labels" $component | nindent 4 }}
  ports:
    - {name: grpc, port: 7460}
    - {name: https, port: 7461}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {{- include "tidemark.metadata" $component | nindent 2 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ .Release.Name }}-replica}
  minReplicas: {{ .Values.replica.autoscaling.minReplicas }}
  maxReplicas: {{ .Values.replica.autoscaling.maxReplicas }}
  metrics:
    - type: Resource
      resource: {name: cpu, target: {type: Utilization, averageUtilization: {{ .Values.replica.autoscaling.cpuUtilization }}}}
{{- end }}
