"""Seeded fuzzing of the decoder of revocation lists."""

import random
import unittest
from base64 import b64decode, b64encode
from contextlib import suppress

from parakv._revocation import parse_revoked_ids

# From `parakv cert revoke --serial 8001`.
REVOCATION_LIST = b64decode(
    "MIHvMIGVAgEBMAoGCCqGSM49BAMCMB0xGzAZBgNVBAMTEnBhcmFrdiBDQSBRRUpN"
    "WENOUhcNMjcwMTEwMTAxMzM3WhcNMzcwMTA3MTExMzM3WjAWMBQCAwCAARcNMjcw"
    "MTEwMTExMzM3WqAvMC0wHwYDVR0jBBgwFoAUczdVDbYlgtusVWpcIyshNkt0N14w"
    "CgYDVR0UBAMCAQEwCgYIKoZIzj0EAwIDSQAwRgIhAIN3Mtwcaf9pMj1+Ssv6zCZM"
    "m9w2q2ikssPw+acicFIBAiEA2fTaxXuxmHTATaBKUyfTvI2UG8xn+ninrqVmrczZ"
    "LPY="
)


def encode_pem(data: bytes) -> bytes:
    return b"-----BEGIN X509 CRL-----\n" + b64encode(data) + b"\n-----END X509 CRL-----"


class RevocationTest(unittest.TestCase):
    def test_only_a_whole_list_loads(self) -> None:
        pem = encode_pem(REVOCATION_LIST)
        self.assertEqual([revoked.serial for revoked in parse_revoked_ids(pem)], [0x8001])
        for length in range(len(pem)):
            self.assertRaises(ValueError, parse_revoked_ids, pem[:length])
        for length in range(len(REVOCATION_LIST)):
            self.assertRaises(ValueError, parse_revoked_ids, encode_pem(REVOCATION_LIST[:length]))

    def test_damaged_list_raises_only_value_error(self) -> None:
        generator = random.Random(1)
        for _ in range(5000):
            damaged = bytearray(REVOCATION_LIST)
            damaged[generator.randrange(len(damaged))] = generator.randrange(256)
            with suppress(ValueError):
                parse_revoked_ids(encode_pem(bytes(damaged)))
