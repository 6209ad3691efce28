#include "cli/confirm.h"

#include <unistd.h>

#include "cli/output.h"
#include "client/connect/text.h"

namespace wick::cli {

Result<void> confirm(std::string_view question) {
  constexpr size_t kLongestAnswer = 64;
  WICK_TRY(write_all(STDERR_FILENO, std::string(question) + " [y/N] "));
  std::string answer;
  for (char letter = 0;
       answer.size() < kLongestAnswer && ::read(STDIN_FILENO, &letter, 1) == 1 && letter != '\n';)
    answer += letter;
  if (::isatty(STDIN_FILENO) == 0) WICK_TRY(write_all(STDERR_FILENO, "\n"));
  answer = lower_case(tidy_text(answer));
  if (answer == "y" || answer == "yes") return {};
  return fail(Code::denied, "nothing was changed; answer yes, or give --yes");
}

}  // namespace wick::cli
