// The parts of a node's replies that the page reads. JSON leaves out default values, and has 64-bit integers as text.

interface Place {
  lon?: number;
  lat?: number;
}

interface Snapshot {
  metric?: string;
  id: string;
  ageMs?: string;
  degraded?: boolean;
  degradedReason?: string;
}

interface NodeStatus {
  node: {name: string; role: string; url: string; draining?: boolean};
  alive?: boolean;
  load?: number;
  regions?: number;
  report?: {cores?: number; snapshotAgeMs?: string; backlogBytes?: string; problem?: string};
}

interface Displacement {
  side: string;
  index?: number;
  distanceM?: number;
  /** The page sets this, if the point was moved only because its road is avoided. */
  isAvoided?: boolean;
}

interface Displaced {
  moved?: Displacement[];
  offRoad?: Displacement[];
}

interface Way {
  durationMs?: number;
  distanceM?: number;
  polyline: string;
}

interface Replies {
  Matrix: Displaced & {
    snapshot: Snapshot;
    durationsMs: number[];
    distancesM: number[];
    sourcePositions: Place[];
    targetPositions: Place[];
    unplaced?: Displacement[];
  };
  Route: Displaced & Way & {snapshot: Snapshot; alternatives?: Way[]};
  Isochrone: Displaced & {snapshot: Snapshot; geojson: string};
  Status: {
    map?: string;
    servableSnapshot?: string;
    nodes: NodeStatus[];
    regions: {segments?: number; replicas?: string[]; owner?: string; backlog?: string}[];
    problems?: string[];
  };
  Overview: {
    map: string;
    nodeUrl: string;
    profile: string;
    southWest: Place;
    northEast: Place;
    downtown: Place;
    regions: Place[];
    demo?: boolean;
  };
  Order: {jams?: {line: Place[]; leftS?: number}[]};
  Jams: Replies['Order'];
}

type LonLat = [number, number];

/** What a click on the map does. */
interface Tool {
  hint: string;
  click(place: LonLat): Promise<void> | void;
}
