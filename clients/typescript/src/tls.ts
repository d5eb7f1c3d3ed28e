import type { Socket } from "node:net";
import { checkServerIdentity, createSecureContext, type DetailedPeerCertificate } from "node:tls";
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

function listChain(certificate: DetailedPeerCertificate): DetailedPeerCertificate[] {
  // A self-signed certificate is its own issuer, and a set's iteration includes what is added during it.
  const chain = new Set([certificate]);
  for (const { issuerCertificate } of chain) if (issuerCertificate) chain.add(issuerCertificate);
  return [...chain];
}

function checkRevocation(chain: DetailedPeerCertificate[], revokedIds: Set<string>): Error | undefined {
  const revoked = chain.find(({ raw }) => revokedIds.has(getCertificateId(raw)));
  return revoked && new Error(`the certificate with serial=${revoked.serialNumber} is revoked in ca.crl`);
}

/** The gRPC library closes only sockets whose handshake has ended, so the others would outlast their channel and keep the process alive. */
function closeHandshakesWithChannel(channelCredentials: ChannelCredentials): ChannelCredentials {
  const createConnector = channelCredentials._createSecureConnector.bind(channelCredentials);
  channelCredentials._createSecureConnector = (...parameters) => {
    const connector = createConnector(...parameters);
    const pendingSockets = new Set<Socket>();
    let isDestroyed = false;
    return {
      connect: (socket) => {
        pendingSockets.add(socket);
        const handshake = connector.connect(socket).finally(() => pendingSockets.delete(socket));
        if (isDestroyed) socket.destroy();
        return handshake;
      },
      destroy: () => {
        isDestroyed = true;
        for (const socket of pendingSockets) socket.destroy();
        connector.destroy();
      },
      waitForReady: () => connector.waitForReady(),
      getCallCredentials: () => connector.getCallCredentials(),
    };
  };
  return channelCredentials;
}

/** Returns the credentials of one channel. Each accepted handshake passes the Date.now() at which its server's chain expires.
 * The certificate must have ipAddress, if that is given, instead of the channel's server name. */
export type CredentialsFactory = (observeExpiry: (expiryTime: number) => void, ipAddress?: string) => ChannelCredentials;

/** Its credentials accept only a server with the role node and no revoked certificate. */
export function createTlsFactory({ ca, certificate, key, revocationList }: TlsOptions): CredentialsFactory {
  if (![ca, certificate, key].every((pem) => Buffer.isBuffer(pem))) throw new TypeError("tls.ca, tls.certificate and tls.key must be Buffers");
  const revokedIds = revocationList === undefined ? new Set<string>() : parseRevokedIds(revocationList.toString());
  // As for a node, a CA in ca may be an intermediate one.
  const context = createSecureContext({ ca, cert: certificate, key, allowPartialTrustChain: true });
  return (observeExpiry, ipAddress) => {
    const channelCredentials = credentials.createFromSecureContext(context, {
      // This function replaces the check of the host name.
      checkServerIdentity: (host, peer) => {
        const chain = listChain(peer as DetailedPeerCertificate);
        const error = checkServerIdentity(ipAddress ?? host, peer) ?? checkRole(chain[0]) ?? checkRevocation(chain, revokedIds);
        if (!error) observeExpiry(Math.min(...chain.map((member) => Date.parse(member.valid_to))));
        return error;
      },
    });
    return closeHandshakesWithChannel(channelCredentials);
  };
}
