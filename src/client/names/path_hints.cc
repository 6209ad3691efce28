#include "client/names/path_hints.h"

#include <sodium.h>

#include <array>

#include "platform/encoding.h"

namespace wick {
namespace {

constexpr size_t kTagSize = 8;
constexpr size_t kWholeAt = kTagSize + crypto_stream_chacha20_NONCEBYTES;
constexpr size_t kSizeAt = kWholeAt + 1;
constexpr size_t kHeadSize = kSizeAt + sizeof(uint16_t);
constexpr size_t kPortSize = sizeof(Port::bytes);

const uint8_t* bytes_of(std::string_view text) { return reinterpret_cast<const uint8_t*>(text.data()); }

class HintKey {
 public:
  HintKey(const Capability& directory, std::string_view name) {
    const std::string input = directory.wire().append(name);
    crypto_generichash(bytes_.data(), bytes_.size(), bytes_of(input), input.size(), nullptr, 0);
  }

  std::string_view tag() const { return view_of(bytes_).substr(0, kTagSize); }

  // The nonce is the entry's version, which changes whenever the entry does.
  std::string cipher(std::string_view text, std::string_view nonce) const {
    std::string out(text);
    crypto_stream_chacha20_xor(reinterpret_cast<uint8_t*>(out.data()), bytes_of(text), text.size(),
                               bytes_of(nonce), bytes_.data() + kTagSize);
    return out;
  }

 private:
  std::array<uint8_t, kTagSize + crypto_stream_chacha20_KEYBYTES> bytes_{};
};

}  // namespace

PathHints::PathHints(std::string_view text) {
  while (text.size() > kHeadSize) {
    const std::string_view hint = text.substr(0, kHeadSize + get_big_endian<uint16_t>(&text[kSizeAt]));
    by_tag_.emplace(hint.substr(0, kTagSize), hint);
    text.remove_prefix(hint.size());
  }
}

std::optional<PathHints::Hint> PathHints::find(const Capability& directory, std::string_view name) const {
  if (by_tag_.empty()) return std::nullopt;
  const HintKey key(directory, name);
  const auto found = by_tag_.find(key.tag());
  if (found == by_tag_.end()) return std::nullopt;
  const std::string_view hint = found->second;
  const std::string plain = key.cipher(hint.substr(kHeadSize), hint.substr(kTagSize));
  if (plain.starts_with('s')) return Hint{{.kind = EntryKind::symlink, .content = plain.substr(1)}};
  if (!plain.starts_with('d')) return std::nullopt;
  const auto capability = Capability::from_wire(std::string(kPortSize, '\0') + plain.substr(1));
  if (!capability) return std::nullopt;
  return Hint{{.capability = *capability, .kind = EntryKind::directory}, hint[kWholeAt] != 0};
}

void PathHints::append(std::string& text, const Capability& directory, const Entry& entry, bool whole) {
  const std::string plain = entry.kind == EntryKind::symlink
                                ? 's' + entry.content
                                : 'd' + entry.capability.wire().substr(kPortSize);
  const HintKey key(directory, entry.name);
  const std::string nonce = big_endian(entry.version);
  text.append(key.tag()).append(nonce).append(1, static_cast<char>(whole));
  text.append(big_endian(static_cast<uint16_t>(plain.size()))).append(key.cipher(plain, nonce));
}

}  // namespace wick
