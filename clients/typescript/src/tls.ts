import { checkServerIdentity, type DetailedPeerCertificate } from "node:tls";
import { type ChannelCredentials, credentials } from "@grpc/grpc-js";
import { getCertificateId, parseRevokedIds } from "./revocation";

/** The PEM contents of an identity's files. */
export interface TlsOptions {
  /** ca.crt */
  ca: Buffer;
  /** tls.crt */
  certificate: Buffer;
  /** tls.key */
  key: Buffer;
  /** ca.crl, if the directory has one. */
  revocationList?: Buffer;
}

function checkRole(certificate: DetailedPeerCertificate): Error | undefined {
  const roles = [certificate.subject?.OU ?? []].flat().filter((unit) => unit.startsWith("parakv-"));
  if (roles.length === 1 && roles[0] === "parakv-node") return undefined;
  return new Error(`the server's certificate has roles=[${roles.join()}], expected parakv-node`);
}

function checkRevocation(certificate: DetailedPeerCertificate, revokedIds: Set<string>): Error | undefined {
  // A self-signed certificate is its own issuer, and a set's iteration includes what is added during it.
  const chain = new Set([certificate]);
  for (const { raw, serialNumber, issuerCertificate } of chain) {
    if (revokedIds.has(getCertificateId(raw))) return new Error(`the certificate with serial=${serialNumber} is revoked in ca.crl`);
    if (issuerCertificate) chain.add(issuerCertificate);
  }
  return undefined;
}

/** Returns credentials that accept only a server with the role node and no revoked certificate. */
export function createTlsCredentials({ ca, certificate, key, revocationList }: TlsOptions): ChannelCredentials {
  const revokedIds = revocationList === undefined ? new Set<string>() : parseRevokedIds(revocationList.toString());
  return credentials.createSsl(ca, key, certificate, {
    // This function replaces the check of the host name.
    checkServerIdentity: (host, peer) =>
      checkServerIdentity(host, peer) ?? checkRole(peer as DetailedPeerCertificate) ?? checkRevocation(peer as DetailedPeerCertificate, revokedIds),
  });
}
