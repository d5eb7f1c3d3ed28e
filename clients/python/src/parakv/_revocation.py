"""Reads issuers and serial numbers from certificates and revocation lists (RFC 5280).

The module ssl checks a list only with its signature and dates, and then requires one for every CA.
"""

import re
from base64 import b64decode
from typing import NamedTuple

_INTEGER_TAG = 0x02
_OBJECT_ID_TAG = 0x06
_SEQUENCE_TAG = 0x30
_EXPLICIT_ZERO_TAG = 0xA0
_CONSTRUCTED_BIT = 0x20
# Those of TeletexString and BMPString. The other strings of a name are UTF-8.
_ENCODING_BY_TAG = {0x14: "latin-1", 0x1E: "utf-16-be"}
# The object IDs of deltaCRLIndicator and certificateIssuer, which change the meaning of a list's entries.
_UNSUPPORTED_EXTENSIONS = (b"\x55\x1d\x1b", b"\x55\x1d\x1d")


class CertificateId(NamedTuple):
    """Unique among the certificates of all CAs."""

    issuer: tuple[str, ...]
    serial: int


class _Element(NamedTuple):
    """A value in DER."""

    tag: int
    content: bytes


def get_certificate_id(certificate: bytes) -> CertificateId:
    serial, _, issuer, *_ = _parse_signed_fields(certificate, _EXPLICIT_ZERO_TAG)
    return CertificateId(_normalize_name(issuer), int.from_bytes(serial.content))


def parse_revoked_ids(pem: bytes) -> set[CertificateId]:
    """Return the certificates in the PEM lists of pem. Like a node, check no signature and no date."""
    blocks = re.findall(rb"-----BEGIN X509 CRL-----([\w+/=\s]+)-----END X509 CRL-----", pem)
    try:
        if not blocks or pem.count(b"-----") != 4 * len(blocks):
            raise ValueError("expected only whole PEM blocks of type X509 CRL")
        return {revoked_id for block in blocks for revoked_id in _list_revoked_ids(b64decode(block))}
    except (ValueError, IndexError, RecursionError) as error:
        raise ValueError(f"ca.crl is invalid: {error}") from error


def _list_revoked_ids(revocation_list: bytes) -> list[CertificateId]:
    _, issuer, *other_fields = _parse_signed_fields(revocation_list, _INTEGER_TAG)
    issuer_name = _normalize_name(issuer)
    revoked_ids = []
    for field in other_fields:
        if any(
            tag == _OBJECT_ID_TAG and content in _UNSUPPORTED_EXTENSIONS for tag, content in _list_primitives(field)
        ):
            raise ValueError("a list is a delta or an indirect list")
        if field.tag == _SEQUENCE_TAG:
            serials = (_parse_elements(entry.content)[0] for entry in _parse_elements(field.content))
            revoked_ids += [CertificateId(issuer_name, int.from_bytes(serial.content)) for serial in serials]
    return revoked_ids


def _parse_elements(data: bytes) -> list[_Element]:
    elements = []
    offset = 0
    while offset < len(data):
        first_length_byte = data[offset + 1]
        start = offset + 2 + max(first_length_byte - 0x80, 0)
        end = start + (first_length_byte if first_length_byte < 0x80 else int.from_bytes(data[offset + 2 : start]))
        if end > len(data):
            raise ValueError("an element is truncated")
        elements.append(_Element(data[offset], data[start:end]))
        offset = end
    return elements


def _list_primitives(element: _Element) -> list[_Element]:
    if not element.tag & _CONSTRUCTED_BIT:
        return [element]
    return [primitive for child in _parse_elements(element.content) for primitive in _list_primitives(child)]


def _parse_signed_fields(data: bytes, version_tag: int) -> list[_Element]:
    """Return the signed fields of a certificate or a list, without the optional version, which has version_tag."""
    fields = _parse_elements(_parse_elements(_parse_elements(data)[0].content)[0].content)
    return fields[1:] if fields[0].tag == version_tag else fields


def _normalize_name(name: _Element) -> tuple[str, ...]:
    """Names are equal whatever their string encoding, case and spacing."""
    texts = (
        content.hex() if tag == _OBJECT_ID_TAG else content.decode(_ENCODING_BY_TAG.get(tag, "utf-8"), "replace")
        for tag, content in _list_primitives(name)
    )
    return tuple(" ".join(text.lower().split()) for text in texts)
