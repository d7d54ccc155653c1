{{- $component := list . "backup" }}
{{- if and (hasPrefix "/" .Values.backup.url) (not .Values.backup.claimName) }}
{{- fail "a directory as backup.url needs backup.claimName" }}
{{- end }}
{{- if or .Values.backup.url .Values.voter.setup }}
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "tidemark.metadata" $component | nindent 2 }}
  annotations: {{ toJson .Values.backup.serviceAccountAnnotations }}
{{- end }}
{{- if and .Values.backup.url (not .Values.voter.setup) }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "tidemark.metadata" $component | nindent 2 }}
spec:
  replicas: 1
  strategy: {type: Recreate} # One process at a time may write to a URL.
  selector:
    matchLabels: {{- include "tidemark.labels" $component | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tidemark.labels" $component | nindent 8 }}
    spec:
      {{- include "tidemark.podSettings" $component | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-backup
      containers:
        - name: backup
          {{- include "tidemark.containerSettings" $component | nindent 10 }}
          args:
            - backup
            - {{ quote .Values.backup.url }}
            - --follow
            - {{ print "--endpoint=" (include "tidemark.voterEndpoints" .) | quote }}
            - --http-listen=:7472
            {{- include "tidemark.commonArgs" . | nindent 12 }}
            {{- range .Values.backup.extraArgs }}
            - {{ quote . }}
            {{- end }}
          envFrom: {{ toJson .Values.backup.envFrom }}
          ports:
            - {name: monitor, containerPort: 7472}
          readinessProbe:
            httpGet: {path: /healthz, port: monitor}
          volumeMounts:
            - {name: temporary, mountPath: /tmp}
            - {{ include "tidemark.tlsMount" . }}
            {{- if .Values.backup.claimName }}
            - {name: backup, mountPath: /backup}
            {{- end }}
      volumes:
        {{- with .Values.backup.claimName }}
        - {name: backup, persistentVolumeClaim: {claimName: {{ . }}}}
        {{- end }}
        - {name: temporary, emptyDir: {}}
        - {{ include "tidemark.tlsVolume" $component }}
{{- end }}
