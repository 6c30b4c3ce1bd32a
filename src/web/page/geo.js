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
