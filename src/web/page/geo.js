const METRES_PER_DEGREE = 111_195;

/**
 * @param {Place} place
 * @returns {LonLat}
 */
export function toLonLat({lon = 0, lat = 0}) {
  return [lon, lat];
}

/** @param {LonLat} place */
export function toPoint([lon, lat]) {
  return {lon, lat};
}

/**
 * @param {LonLat} from
 * @param {number} metres
 * @param {number} radians
 * @returns {LonLat}
 */
export function moved([lon, lat], metres, radians) {
  const degrees = metres / METRES_PER_DEGREE;
  const east = (degrees * Math.sin(radians)) / Math.cos((lat * Math.PI) / 180);
  return [((lon + east + 540) % 360) - 180, lat + degrees * Math.cos(radians)];
}

/**
 * The nearest place on some lines, and their heading there in degrees. Nothing if they have no length.
 * @param {number[][][]} lines
 * @param {LonLat} to
 */
export function nearestOn(lines, [lon, lat]) {
  const squeeze = Math.cos((lat * Math.PI) / 180);
  let best;
  for (const line of lines) {
    for (let i = 1; i < line.length; ++i) {
      const [x, y] = [(line[i - 1][0] - lon) * squeeze, line[i - 1][1] - lat];
      const [east, north] = [(line[i][0] - lon) * squeeze - x, line[i][1] - lat - y];
      if (east === 0 && north === 0) continue;
      const share = Math.min(Math.max(-(x * east + y * north) / (east ** 2 + north ** 2), 0), 1);
      const distance = Math.hypot(x + share * east, y + share * north);
      if (best && best.distance <= distance) continue;
      /** @type {LonLat} */
      const place = [lon + (x + share * east) / squeeze, lat + y + share * north];
      best = {distance, place, heading: ((Math.atan2(east, north) * 180) / Math.PI + 360) % 360};
    }
  }
  return best;
}

/** @param {string} text An encoded polyline of precision 6. */
export function decodePolyline(text) {
  let index = 0;
  const nextNumber = () => {
    let zigzag = 0;
    for (let shift = 0, more = true; more; shift += 5) {
      const group = text.charCodeAt(index++) - 63;
      zigzag |= (group & 31) << shift;
      more = group >= 32;
    }
    return (zigzag >>> 1) ^ -(zigzag & 1);
  };
  /** @type {LonLat[]} */
  const line = [];
  for (let lat = 0, lon = 0; index < text.length; ) {
    lat += nextNumber();
    lon += nextNumber();
    line.push([lon / 1e6, lat / 1e6]);
  }
  return line;
}

/**
 * @param {LonLat} coordinates
 * @param {GeoJSON.GeoJsonProperties} properties
 * @returns {GeoJSON.Feature}
 */
export function pointFeature(coordinates, properties = {}) {
  return {type: 'Feature', geometry: {type: 'Point', coordinates}, properties};
}

/**
 * @param {LonLat[]} coordinates
 * @returns {GeoJSON.Feature}
 */
export function lineFeature(coordinates) {
  return {type: 'Feature', geometry: {type: 'LineString', coordinates}, properties: {}};
}
