#include "wick/service_key.h"

#include <fcntl.h>
#include <sodium.h>
#include <unistd.h>

#include "client/connect/local_files.h"
#include "platform/encoding.h"
#include "platform/linux/descriptor.h"
#include "wick/bytes.h"
#include "wick/threads.h"

namespace wick {
namespace {

// Linking a finished file into place lets two instances that start together agree on one key.
Result<void> make_key(const Path& path) {
  Secret key;
  randombytes_buf(key.data(), key.size());
  const Path finished = path.string() + ".new-" + std::to_string(randombytes_random());
  WICK_TRY(replace_file(finished, to_hex(view_of(key)) + "\n", Access::owner));
  const Finally tidy([&] { ::unlink(finished.c_str()); });
  if (::link(finished.c_str(), path.c_str()) != 0 && errno != EEXIST) {
    return system_error("cannot make " + path.string());
  }
  return sync_folder_of(path);
}

}  // namespace

Result<Secret> read_service_key(const std::filesystem::path& path) {
  if (!is_present(path)) WICK_TRY(make_key(path));
  std::string text = WICK_TRY(read_small_file(path));
  std::erase_if(text, [](unsigned char letter) { return std::isspace(letter) != 0; });
  Secret key;
  if (!copy_exactly(from_hex(text).value_or(""), key)) {
    return fail(Code::invalid,
                path.string() + " is not a service's key; name a file that is one, or that is missing");
  }
  return key;
}

}  // namespace wick
