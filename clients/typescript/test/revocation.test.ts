import assert from "node:assert/strict";
import { test } from "node:test";
import { parseRevokedIds } from "../src/revocation";

// From `parakv cert revoke --serial 8001`.
const revocationList = Buffer.from(
  "MIHvMIGVAgEBMAoGCCqGSM49BAMCMB0xGzAZBgNVBAMTEnBhcmFrdiBDQSBRRUpN" +
    "WENOUhcNMjcwMTEwMTAxMzM3WhcNMzcwMTA3MTExMzM3WjAWMBQCAwCAARcNMjcw" +
    "MTEwMTExMzM3WqAvMC0wHwYDVR0jBBgwFoAUczdVDbYlgtusVWpcIyshNkt0N14w" +
    "CgYDVR0UBAMCAQEwCgYIKoZIzj0EAwIDSQAwRgIhAIN3Mtwcaf9pMj1+Ssv6zCZM" +
    "m9w2q2ikssPw+acicFIBAiEA2fTaxXuxmHTATaBKUyfTvI2UG8xn+ninrqVmrczZ" +
    "LPY=",
  "base64",
);

const encodePem = (data: Buffer) => `-----BEGIN X509 CRL-----\n${data.toString("base64")}\n-----END X509 CRL-----`;

void test("only a whole revocation list loads", () => {
  const pem = encodePem(revocationList);
  assert.match([...parseRevokedIds(pem)].join(), /\]008001$/);
  for (let length = 0; length < pem.length; length++) assert.throws(() => parseRevokedIds(pem.slice(0, length)), RangeError);
  for (let length = 0; length < revocationList.length; length++) assert.throws(() => parseRevokedIds(encodePem(revocationList.subarray(0, length))), RangeError);
});

void test("a damaged revocation list throws only the error that names the option", () => {
  for (let index = 0; index < revocationList.length; index++) {
    for (const byte of [0x00, 0x1e, 0x30, 0x7f, 0x80, 0x88, 0xff]) {
      try {
        parseRevokedIds(encodePem(Buffer.from(revocationList).fill(byte, index, index + 1)));
      } catch (error) {
        assert.match(String(error), /^RangeError: tls.revocationList is invalid/);
      }
    }
  }
});
