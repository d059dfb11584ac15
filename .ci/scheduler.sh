# shellcheck shell=bash
# Runs steps in parallel, each after its dependencies, with one log for each.

declare -a step_names=()
declare -A step_dependencies=() step_commands=()
log_directory="$CI_DIRECTORY/logs"

# Declares the step NAME. Its DEPENDENCIES, separated by spaces, must be declared before it.
add_step() {
  step_names+=("$1")
  step_dependencies[$1]=$2
  step_commands[$1]=$(printf '%q ' "${@:3}")
}

# Runs the named steps and their dependencies, or all steps. Fails unless each has passed.
run_steps() {
  local -A is_selected=()
  local name selected_names=() max_step_count=$((($(nproc) + 1) / 2))
  for name in "${@:-${step_names[@]}}"; do
    select_step "$name"
  done
  rm -rf "$log_directory"
  mkdir -p "$log_directory"
  for name in "${step_names[@]}"; do
    [[ -v is_selected[$name] ]] || continue
    selected_names+=("$name")
    while (($(jobs -pr | wc -l) >= max_step_count)); do sleep 0.2; done
    run_step "$name" &
  done
  wait
  print_report "${selected_names[@]}"
}

select_step() {
  if [[ ! -v step_commands[$1] ]]; then
    echo "there is no step '$1'; expected one of: ${step_names[*]}" >&2
    exit 2
  fi
  is_selected[$1]=1
  local dependency
  for dependency in ${step_dependencies[$1]}; do
    [[ $dependency == *+ ]] || select_step "$dependency"
  done
}

run_step() {
  local name=$1 dependency result=passed TIMEFORMAT='%0R %0U %0S'
  for dependency in ${step_dependencies[$name]}; do
    [[ -v is_selected[${dependency%+}] ]] || continue
    until [[ -s $log_directory/${dependency%+}.result ]]; do sleep 0.2; done
    if [[ $dependency != *+ && $(<"$log_directory/$dependency.result") != passed ]]; then
      echo "skipped" >"$log_directory/$name.result"
      return
    fi
  done
  local start_s=$SECONDS elapsed_s user_s system_s log_file="$log_directory/$name.log"
  echo "==> $name: ${step_commands[$name]}"
  touch "$log_directory/$name.running"
  # Bash starts background jobs with SIGINT and SIGQUIT ignored, which the tests would inherit.
  { time eval "env --default-signal=INT,QUIT ${step_commands[$name]}" &>"$log_file" </dev/null; } \
    2>"$log_directory/$name.time" || result=FAILED
  rm "$log_directory/$name.running"
  read -r elapsed_s user_s system_s <"$log_directory/$name.time"
  printf 'started at %4d s, took %4d s, %5d s of CPU\n' "$start_s" "$elapsed_s" $((user_s + system_s)) \
    >"$log_directory/$name.time"
  printf '%s\n' "<== $name $result after $elapsed_s s" "$(tail -n 2 "$log_file")"
  echo "$result" >"$log_directory/$name.result"
}

print_report() {
  local name result table=""
  local -A counts=([passed]=0 [FAILED]=0 [skipped]=0)
  for name in "$@"; do
    result=$(<"$log_directory/$name.result")
    counts[$result]=$((counts[$result] + 1))
    table+=$(printf '%-18s %-8s' "$name" "$result")
    [[ $result == skipped ]] || table+=$(<"$log_directory/$name.time")
    table+=$'\n'
    if [[ $result == FAILED ]]; then
      printf '\n===== %s failed. The end of %s:\n' "$name" "$log_directory/$name.log"
      tail -n 600 "$log_directory/$name.log"
    fi
  done
  printf '\n%sTotal: %d s on %d cores\n' "$table" "$SECONDS" "$(nproc)"
  echo "steps: ${counts[passed]} passed, ${counts[FAILED]} failed, ${counts[skipped]} skipped"
  ((counts[passed] == $#))
}
