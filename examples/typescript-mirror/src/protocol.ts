// The messages of Subscribe that this mirror uses, as @grpc/proto-loader decodes them. A 64-bit integer is a decimal string.
import { fileURLToPath } from "node:url";
import { loadSync, type MethodDefinition, type ServiceDefinition } from "@grpc/proto-loader";

export interface Position {
  index: string;
  cursor: string;
}

export interface Digest {
  recordCount: string;
  checksum: number;
}

export interface MirrorRecord {
  key: Buffer;
  value: Buffer;
  version: string;
  deleted: boolean;
  ttlDeadlineMs?: string;
}

export interface StalenessBound {
  prefix: Buffer;
  maxStalenessMs: string;
}

export interface Renewal {
  heartbeatTime: string;
  leaseMs: number;
  liveMs: number;
  safeTimeAgeMs?: string;
  renewAfterMs: number;
  minTtlClockMs: string;
  maxTtlClockMs?: string;
}

export interface SnapshotStart {
  clusterId: string;
  lineageId: string;
}

export interface SubscribeRequest {
  start?: { prefixes: Buffer[]; position?: Position } & Partial<SnapshotStart>;
  heartbeatTime?: number;
  applied?: Position;
  digest?: Digest;
  surrender?: boolean;
}

export interface SubscribeResponse {
  snapshot: SnapshotStart | null;
  records: MirrorRecord[];
  digest: Digest | null;
  bounds: { bounds: StalenessBound[] } | null;
  commit: Position | null;
  renewal: Renewal | null;
  staleReason: string;
  acknowledge: boolean;
  moveReason: string;
  denial: string;
  denialIndex: string;
}

const protoPath = fileURLToPath(new URL("../../../api/tidemark.proto", import.meta.url));
const service = loadSync(protoPath, { longs: String, defaults: true })["tidemark.v1.Tidemark"] as ServiceDefinition;

export const subscribeMethod = service.Subscribe as MethodDefinition<SubscribeRequest, SubscribeResponse>;
