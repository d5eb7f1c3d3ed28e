// Reads issuers and serial numbers from certificates and revocation lists (RFC 5280). Node.js checks a list only
// with its signature and dates, and then requires one for every CA.

const tags = { integer: 0x02, objectId: 0x06, teletexString: 0x14, bmpString: 0x1e, sequence: 0x30, constructedBit: 0x20, explicitZero: 0xa0 };
/** The object IDs of deltaCRLIndicator and certificateIssuer, which change the meaning of a list's entries. */
const unsupportedExtensions = ["551d1b", "551d1d"];

/** A value in DER. */
interface Element {
  tag: number;
  content: Buffer;
}

function parseElements(data: Buffer): Element[] {
  const elements = [];
  for (let offset = 0; offset < data.length; ) {
    const firstLengthByte = data.readUInt8(offset + 1);
    const lengthBytes = firstLengthByte < 0x80 ? 0 : firstLengthByte - 0x80;
    const start = offset + 2 + lengthBytes;
    const end = start + (firstLengthByte < 0x80 ? firstLengthByte : data.readUIntBE(offset + 2, lengthBytes));
    if (end > data.length) throw new RangeError("an element is truncated");
    elements.push({ tag: data[offset], content: data.subarray(start, end) });
    offset = end;
  }
  return elements;
}

function listPrimitives(element: Element): Element[] {
  return element.tag & tags.constructedBit ? parseElements(element.content).flatMap(listPrimitives) : [element];
}

/** Returns the signed fields of a certificate or a list, without the optional version, which has versionTag. */
function parseSignedFields(data: Buffer, versionTag: number): Element[] {
  const fields = parseElements(parseElements(parseElements(data)[0].content)[0].content);
  return fields[0].tag === versionTag ? fields.slice(1) : fields;
}

/** Names are equal whatever their string encoding, case and spacing. */
function formatName(name: Element): string {
  const decodeText = ({ tag, content }: Element) => {
    if (tag === tags.objectId) return content.toString("hex");
    if (tag === tags.bmpString) return Buffer.from(content).swap16().toString("utf16le");
    return content.toString(tag === tags.teletexString ? "latin1" : "utf8");
  };
  return JSON.stringify(listPrimitives(name).map((element) => decodeText(element).toLowerCase().trim().replace(/\s+/g, " ")));
}

/** Returns a text that is unique among the certificates of all CAs. */
export function getCertificateId(certificate: Buffer): string {
  const [serial, , issuer] = parseSignedFields(certificate, tags.explicitZero);
  return formatName(issuer) + serial.content.toString("hex");
}

function listRevokedIds(list: Buffer): string[] {
  const [, issuer, ...otherFields] = parseSignedFields(list, tags.integer);
  if (otherFields.flatMap(listPrimitives).some(({ tag, content }) => tag === tags.objectId && unsupportedExtensions.includes(content.toString("hex")))) {
    throw new RangeError("a list is a delta or an indirect list");
  }
  const issuerName = formatName(issuer);
  const entries = otherFields.filter(({ tag }) => tag === tags.sequence).flatMap(({ content }) => parseElements(content));
  return entries.map((entry) => issuerName + parseElements(entry.content)[0].content.toString("hex"));
}

/** Returns the getCertificateId of each certificate in the PEM lists of text. Like a node, it checks no signature and no date. */
export function parseRevokedIds(text: string): Set<string> {
  const blocks = [...text.matchAll(/-----BEGIN X509 CRL-----([\w+/=\s]+)-----END X509 CRL-----/g)];
  try {
    if (blocks.length === 0 || text.split("-----").length !== 4 * blocks.length + 1) throw new RangeError("expected only whole PEM blocks of type X509 CRL");
    return new Set(blocks.flatMap((block) => listRevokedIds(Buffer.from(block[1], "base64"))));
  } catch (error) {
    throw new RangeError(`tls.revocationList is invalid: ${(error as Error).message}`, { cause: error });
  }
}
