#include "servers/storage/signer.h"

#include <sodium.h>

#include "platform/encoding.h"

namespace wick::files {
namespace {

bool equal_in_constant_time(std::string_view one, std::string_view other) {
  return one.size() == other.size() && sodium_memcmp(one.data(), other.data(), one.size()) == 0;
}

Tag sign(const Secret& key, std::string_view message) {
  Tag signature;
  crypto_generichash(signature.data(), signature.size(), as_octets(message).data(), message.size(),
                     key.data(), key.size());
  return signature;
}

}  // namespace

proto::Receipt Signer::receipt(const BlobSummary& blob, ServerId server, uint64_t run, uint64_t stamp) const {
  std::string message = "receipt";
  message.append(view_of(blob.id)).append(view_of(blob.root));
  append_big_endian(message, blob.size);
  append_big_endian(message, server);
  append_big_endian(message, run);
  append_big_endian(message, stamp);
  proto::Receipt receipt;
  receipt.set_server(server);
  receipt.set_run(run);
  receipt.set_stamp(stamp);
  receipt.set_signature(std::string(view_of(sign(receipt_key_, message))));
  return receipt;
}

bool Signer::is_genuine(const BlobSummary& blob, const proto::Receipt& receipt) const {
  return equal_in_constant_time(
      this->receipt(blob, receipt.server(), receipt.run(), receipt.stamp()).signature(), receipt.signature());
}

Tag Signer::tag(const BlobId& blob, uint64_t file) const {
  return sign(tag_key_, std::string("tag").append(view_of(blob)).append(big_endian(file)));
}

bool Signer::is_genuine(const BlobId& blob, uint64_t file, std::string_view tag) const {
  return equal_in_constant_time(view_of(this->tag(blob, file)), tag);
}

}  // namespace wick::files
