#include "cli/command.h"

#include <fmt/core.h>

namespace kestrel::cli {

Command::Command(std::string words, std::string summary, std::function<Action(CLI::App&)> define)
    : words(std::move(words)), summary(std::move(summary)), define(std::move(define)) {
  all().push_back(this);
}

std::vector<const Command*>& Command::all() {
  static std::vector<const Command*> commands;
  return commands;
}

CLI::Validator between(double least, double most) {
  const auto check = [=](const std::string& text) {
    const double number = std::strtod(text.c_str(), nullptr);
    return number >= least && number <= most ? "" : fmt::format("{} is not from {} to {}", text, least, most);
  };
  return {check, ""};
}

}  // namespace kestrel::cli
