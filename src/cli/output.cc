// Escapes and writes output.
#include "cli/output.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include "platform/linux/descriptor.h"

namespace wick::cli {
namespace {

constexpr size_t kMostUnwrittenKept = 4096;

std::optional<std::string> unwritten;

// The size of the well-formed UTF-8 character that `text` starts with, or 0.
size_t character_size(std::string_view text) {
  const auto byte = [&](size_t index) { return static_cast<uint8_t>(text[index]); };
  if (byte(0) < 0x80) return 1;
  const size_t size = std::countl_one(byte(0));
  if (size < 2 || size > 4 || size > text.size()) return 0;
  uint32_t code = byte(0) & (0x7f >> size);
  for (size_t index = 1; index < size; ++index) {
    if ((byte(index) & 0xc0) != 0x80) return 0;
    code = code << 6 | (byte(index) & 0x3f);
  }
  constexpr std::array<uint32_t, 5> kSmallest = {0, 0, 0x80, 0x800, 0x10000};
  const bool surrogate = code >= 0xd800 && code <= 0xdfff;
  return code < kSmallest[size] || code > 0x10ffff || surrogate ? 0 : size;
}

bool is_control(std::string_view character) {
  const auto last = static_cast<uint8_t>(character.back());
  if (character.size() == 1) return last < 0x20 || last == 0x7f;
  return character.size() == 2 && character.front() == '\xc2' && last < 0xa0;
}

// Calls `visit(piece, valid)` for each character, and for each byte that is not part of one.
template <typename Visit>
void for_each_character(std::string_view text, Visit visit) {
  while (!text.empty()) {
    const size_t size = character_size(text);
    const std::string_view piece = text.substr(0, std::max<size_t>(size, 1));
    visit(piece, size != 0);
    text.remove_prefix(piece.size());
  }
}

void append_json_string(std::string& out, std::string_view text) {
  out += '"';
  for_each_character(text, [&](std::string_view piece, bool valid) {
    if (!valid || is_control(piece)) {
      out += fmt::format("\\u{}{:02x}", valid ? "00" : "dc", static_cast<uint8_t>(piece.back()));
      return;
    }
    if (piece == "\"" || piece == "\\") out += '\\';
    out += piece;
  });
  out += '"';
}

void append_json(std::string& out, const Json& value) {
  if (value.is_string()) {
    append_json_string(out, value.get_ref<const std::string&>());
  } else if (value.is_structured()) {
    out += value.is_object() ? '{' : '[';
    for (auto item = value.begin(); item != value.end(); ++item) {
      if (item != value.begin()) out += ", ";
      if (value.is_object()) {
        append_json_string(out, item.key());
        out += ": ";
      }
      append_json(out, *item);
    }
    out += value.is_object() ? '}' : ']';
  } else {
    out += value.dump();
  }
}

}  // namespace

std::string json_text(const Json& value) {
  std::string out;
  append_json(out, value);
  return out;
}

size_t unfinished_character_size(std::string_view bytes) {
  for (size_t size = 1; size <= std::min<size_t>(bytes.size(), 3); ++size) {
    const size_t needed = std::countl_one(static_cast<uint8_t>(bytes[bytes.size() - size]));
    if (needed != 1) return needed > size && needed <= 4 ? size : 0;
  }
  return 0;
}

std::string printable(std::string_view bytes) {
  std::string out;
  for_each_character(bytes, [&](std::string_view piece, bool valid) {
    if (valid && !is_control(piece)) {
      out += piece == "\\" ? "\\\\" : piece;
      return;
    }
    for (const char byte : piece) out += fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
  });
  return out;
}

Result<void> write_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(descriptor, bytes.data(), bytes.size());
    if (written >= 0) {
      bytes.remove_prefix(written);
    } else if (errno == EAGAIN) {
      pollfd waiting{descriptor, POLLOUT, 0};
      ::poll(&waiting, 1, -1);
    } else if (errno != EINTR) {
      return system_error("cannot write the output");
    }
  }
  return {};
}

Result<void> write_out(std::string_view bytes) {
  Result<void> written = write_all(STDOUT_FILENO, bytes);
  if (!written && !unwritten)
    unwritten = bytes.substr(0, std::min(bytes.find_last_not_of('\n') + 1, kMostUnwrittenKept));
  return written;
}

const std::optional<std::string>& unwritten_output() { return unwritten; }

Result<void> print_line(std::string line) { return write_out(line += '\n'); }

Result<void> print_json(const Json& value) { return print_line(json_text(value)); }

void print_error(std::string_view message) {
  std::ignore = write_all(STDERR_FILENO, "wick: " + printable(message) + '\n');
}

}  // namespace wick::cli
