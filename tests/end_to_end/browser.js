import {chromium} from 'playwright-core';

// Only ends a test that hangs. Nothing here measures speed.
export const PATIENCE_MS = 300_000;
// The last lets WebGL run without a graphics card.
const args = ['--disable-quic', '--disable-background-networking', '--disable-component-update', '--disable-sync',
  '--no-first-run', '--enable-unsafe-swiftshader'];

export async function openPage(executablePath) {
  const browser = await chromium.launch({executablePath, args, timeout: PATIENCE_MS});
  const page = await browser.newPage({viewport: {width: 1100, height: 600}, hasTouch: true, timezoneId: 'Asia/Tokyo'});
  page.setDefaultTimeout(PATIENCE_MS);
  return {browser, page};
}
